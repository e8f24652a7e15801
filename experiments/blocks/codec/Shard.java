package almanac.format.block;

import almanac.format.KeyHash;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of some slices, at hand. Opening it reads only the sections' catalogs. Immutable. */
public final class Shard {
    /** @param origin where in the source the frame's block 0 is, or would be */
    record Placed(Frame frame, Source source, long origin) {
        long offsetOf(int block) {
            return origin + (long) block * Blocks.BYTES;
        }
    }

    private final KeyHash hash;
    private final Slices slices;
    private final Placed[] frames;
    private final SliceLayout[] layouts;

    /** Each section has its source. They are in the order of the file. */
    public Shard(KeyHash hash, Slices slices, List<Section> sections, List<? extends Source> sources) {
        this.hash = hash;
        this.slices = slices;
        Section.Reader reader = new Section.Reader();
        List<Placed> placed = new ArrayList<>();
        for (int section = 0; section < sections.size(); section++) {
            long block = 0;
            for (Frame frame : reader.frames(sections.get(section), sources.get(section), slices)) {
                placed.add(new Placed(frame, sources.get(section), (block - frame.firstBlock()) * Blocks.BYTES));
                block += frame.blocks();
            }
        }
        frames = placed.toArray(new Placed[0]);
        List<Frame> all = placed.stream().map(Placed::frame).toList();
        layouts = IntStream.range(slices.first(), slices.end())
                .mapToObj(slice -> new SliceLayout(all, slice))
                .toArray(SliceLayout[]::new);
    }

    public Slices slices() {
        return slices;
    }

    public int indexBytes(int slice) {
        return layout(slice).indexBytes();
    }

    KeyHash hash() {
        return hash;
    }

    int frames() {
        return frames.length;
    }

    Placed frame(int number) {
        return frames[number];
    }

    /** Throws for a slice of another shard, whose keys must never be called absent. */
    SliceLayout layout(int slice) {
        return layouts[slice - slices.first()];
    }
}
