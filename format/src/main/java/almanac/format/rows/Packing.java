package almanac.format.rows;

import almanac.format.cells.KeyHash;
import almanac.format.codec.Learner;

/** What the threads that pack one file's rows share. All of the rows have as many cells. */
public record Packing(KeyHash hash, Learner learner) {
    public Packing(KeyHash hash) {
        this(hash, new Learner());
    }

    public RowPacker packer() {
        return new RowPacker(this);
    }
}
