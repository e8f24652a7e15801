package almanac.format.keyed;

/** Consecutive, checked records of one file, among them all that it has of some slice. */
public record Fragment(Layer.Kind kind, byte[] bytes) {}
