package almanac.format;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The table's last file, which lies beneath all edits.
 *
 * @param endsWithLineBreak whether the file, or each of its parts, is known to have ended with one
 */
public record FileLayer(FileSet data, boolean endsWithLineBreak) {
    public static final FileLayer EMPTY = new FileLayer(FileSet.EMPTY, false);

    /** Its distinct keys. */
    public long rows() {
        return data.rows();
    }

    /** What a copy holds of it. */
    public long bytes() {
        return data.bytes();
    }

    public List<FileRef> files() {
        return data.files();
    }

    public List<Layer> layers() {
        return data.isEmpty() ? List.of() : List.of(new Layer(Layer.Kind.BASE, data));
    }

    public FileLayer map(UnaryOperator<FileRef> move) {
        return new FileLayer(data.map(move), endsWithLineBreak);
    }

    public void encode(Encoder out) {
        data.encode(out);
        out.flag(endsWithLineBreak);
    }

    public static FileLayer decode(Decoder in) {
        return new FileLayer(FileSet.decode(in), in.flag());
    }
}
