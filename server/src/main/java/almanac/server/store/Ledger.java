package almanac.server.store;

import almanac.server.disk.Disk;
import almanac.server.disk.ProofFolder;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * A fingerprint of each object that this node has confirmed and not deleted, kept in the {@link ProofFolder}. If the next
 * process finds them all on the disk, and the map still names their <em>run</em>, the node has lost nothing.
 *
 * <p>A planned stop <em>ends</em> the run, and a copy goes to the disk, for the case of a reboot. Every later process puts another run
 * in the map before it confirms anything. So the copy lacks nothing as long as the map names the run that it ended, even on an old disk.
 *
 * <p>The file is an array of longs: the format, the run, the ended run or 0, whether the node lacked nothing that it had ever confirmed, and
 * then the slots. A free slot holds 0, or the negated number of the next free one. Any thread.
 */
@SuppressWarnings("ByteBufferBackingArray")
final class Ledger {
    private static final String FILE = "store";
    private static final int FORMAT = 0;
    private static final int RUN = 1;
    private static final int ENDED_RUN = 2;
    private static final int WHOLE = 3;
    private static final int FIRST_SLOT = 4;
    private static final int FORMAT_VERSION = 6;
    private static final long LAYOUT = (long) FIRST_SLOT << 32 | FORMAT_VERSION;
    private static final int LEAST_LONGS = 1 << 12;

    private final ProofFolder proofs;
    private final Path saved;
    /** On the heap until the catalog is known, since the last process's file must last until then. */
    private MemorySegment longs = MemorySegment.ofArray(new long[LEAST_LONGS]);

    private boolean isKept;
    private int unused = FIRST_SLOT;
    private int lastFreed;

    Ledger(ProofFolder proofs, Path nodeFolder) {
        this.saved = nodeFolder.resolve("ledger");
        this.proofs = proofs;
    }

    /** Once all that the disk holds has been added: goes on with the last process's run if none of its objects is missing. */
    synchronized void takeOver() throws IOException {
        LongBuffer last = proofs.read(FILE)
                .orElseGet(this::readSaved)
                .order(ByteOrder.nativeOrder())
                .asLongBuffer();
        long[] held =
                LongStream.range(FIRST_SLOT, unused).map(this::get).sorted().toArray();
        boolean isIntact = last.limit() >= FIRST_SLOT
                && last.get(FORMAT) == LAYOUT
                && LongStream.range(FIRST_SLOT, last.limit())
                        .map(slot -> last.get((int) slot))
                        .allMatch(print -> print <= 0 || Arrays.binarySearch(held, print) >= 0);
        set(FORMAT, LAYOUT);
        if (isIntact) {
            set(RUN, last.get(RUN) == 0 ? new SecureRandom().nextLong() : last.get(RUN));
            set(ENDED_RUN, last.get(ENDED_RUN));
            set(WHOLE, last.get(WHOLE));
        } else {
            beginRun();
        }
        longs = proofs.begin(FILE, longs.toArray(ValueLayout.JAVA_BYTE));
        isKept = true;
    }

    synchronized long run() {
        return get(RUN);
    }

    synchronized void beginRun() {
        set(WHOLE, 0);
        set(RUN, new SecureRandom().nextLong());
    }

    synchronized long endedRun() {
        return get(ENDED_RUN);
    }

    /** For a process that will confirm nothing more. */
    synchronized void save() throws IOException {
        // One that never read its disk, or never entered its run, leaves what it found.
        if (!isKept || endedRun() != 0) {
            return;
        }
        set(ENDED_RUN, run());
        set(RUN, new SecureRandom().nextLong());
        ByteBuffer copy =
                ByteBuffer.wrap(longs.asSlice(0, (long) unused * Long.BYTES).toArray(ValueLayout.JAVA_BYTE));
        copy.putLong(RUN * Long.BYTES, 0);
        Disk.sync(Files.write(
                saved, copy.putLong(RUN * Long.BYTES, checksum(copy.array())).array()));
        Disk.sync(saved.resolveSibling(""));
    }

    /** Once the map names this process's run. */
    synchronized void forgetEndedRun() {
        set(ENDED_RUN, 0);
        var _ = saved.toFile().delete();
    }

    /** Empty if there is none, or it is damaged. On the disk a checksum has the run's place. */
    private ByteBuffer readSaved() {
        try {
            ByteBuffer copy = ByteBuffer.wrap(Files.readAllBytes(saved));
            long checksum = copy.getLong(RUN * Long.BYTES);
            return checksum == checksum(copy.putLong(RUN * Long.BYTES, 0).array()) ? copy : ByteBuffer.allocate(0);
        } catch (IOException | IndexOutOfBoundsException _) {
            return ByteBuffer.allocate(0);
        }
    }

    private static long checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }

    synchronized boolean isWhole() {
        return get(WHOLE) != 0;
    }

    synchronized void setWhole(boolean whole) {
        set(WHOLE, whole ? 1 : 0);
    }

    /** Before the object is confirmed. Returns its slot. */
    synchronized int add(Seal seal) {
        int slot = lastFreed;
        if (slot != 0) {
            lastFreed = (int) -get(slot);
        } else {
            if (unused == longs.byteSize() / Long.BYTES) {
                grow();
            }
            slot = unused++;
        }
        set(slot, fingerprint(seal));
        return slot;
    }

    /** Before the object leaves the disk. */
    synchronized void remove(int slot) {
        set(slot, -lastFreed);
        lastFreed = slot;
    }

    synchronized void renewIfDeleted() throws IOException {
        if (proofs.wasDeleted(FILE)) {
            longs = proofs.begin(FILE, longs.toArray(ValueLayout.JAVA_BYTE));
        }
    }

    private void grow() {
        if (!isKept) {
            longs = MemorySegment.ofArray(new long[2 * unused]).copyFrom(longs);
            return;
        }
        try {
            longs = proofs.begin(FILE, Arrays.copyOf(longs.toArray(ValueLayout.JAVA_BYTE), 2 * unused * Long.BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long get(long index) {
        return longs.getAtIndex(ValueLayout.JAVA_LONG, index);
    }

    private void set(long index, long value) {
        longs.setAtIndex(ValueLayout.JAVA_LONG, index, value);
    }

    /** Above zero. */
    private static long fingerprint(Seal seal) {
        long hash = seal.digest();
        for (int at = 0; at < seal.name().length(); at++) {
            hash = Long.rotateLeft((hash ^ seal.name().charAt(at)) * 0x9e3779b97f4a7c15L, 29);
        }
        return hash >>> 1 | 1;
    }
}
