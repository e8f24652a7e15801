package almanac.server.backup;

import almanac.engine.catalog.Level;
import almanac.engine.core.Cbor;
import almanac.engine.core.Levels;
import almanac.engine.tenant.Tenant;
import almanac.format.bytes.CorruptFileException;
import almanac.server.node.OperatorMap;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * One backup: a magic number and the level of its cluster, which is also the version of its layout, then a {@link Header}, then as many {@link SavedTable}s as that
 * announces. Each of them is a frame: a length, a CRC32C, and the bytes.
 */
final class BackupFile {
    private static final long MAGIC = 0x416c6d4261636b75L;

    /**
     * @param highestVersion of any table, or of the recovery that the cluster came from
     * @param damaged the tables that are left out, since the store had lost files of theirs
     * @param records the tenants, tokens, placements and whatever else of the map outlasts a cluster
     * @param step null for a full backup. A step has only the tables and records that have changed
     */
    record Header(
            long revision,
            long wallMillis,
            long highestVersion,
            int tables,
            Lineage lineage,
            Map<String, String> settings,
            Map<String, byte[]> records,
            List<String> damaged,
            @Nullable Step step) {
        /** A backup of release 0.1.0 has no such list. */
        Header {
            damaged = Objects.requireNonNullElse(damaged, List.of());
        }

        /** That of its cluster. A step has that record too. */
        int level() {
            byte[] record = records.get(Level.FAMILY.key(""));
            return Math.max(
                    Levels.OWN.lowest(),
                    record == null ? 0 : Level.FAMILY.decoder().apply(record).number());
        }

        /** Of its point. */
        int allTables() {
            return step == null ? tables : step.allTables();
        }

        Header asFull(Map<String, byte[]> allRecords) {
            return new Header(
                    revision, wallMillis, highestVersion, allTables(), lineage, settings, allRecords, damaged, null);
        }

        Map<String, Tenant> tenants() {
            return new OperatorMap.Records(revision, new TreeMap<>(records)).of(Tenant.FAMILY);
        }

        private Header of(AdminToken owner) {
            Lineage inferred = Lineage.withoutIdentity(owner.adminToken(), revision);
            return new Header(revision, wallMillis, highestVersion, tables, inferred, settings, records, damaged, null);
        }
    }

    /** @param after the revision of the point before */
    record Step(long after, int allTables, List<String> removedRecords, List<String> removedTables) {}

    /** What format 1 has in place of a lineage. */
    private record AdminToken(String adminToken) {}

    private BackupFile() {}

    static final class Writer implements Closeable {
        private final DataOutputStream out;

        Writer(Path file, Header header) throws IOException {
            out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 20));
            out.writeLong(MAGIC);
            out.writeInt(header.level());
            frame(Cbor.encode(header));
        }

        void add(SavedTable table) {
            try {
                frame(table.encode());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void frame(byte[] bytes) throws IOException {
            out.writeInt(bytes.length);
            out.writeInt(checksum(bytes));
            out.write(bytes);
        }

        @Override
        public void close() throws IOException {
            out.close();
        }
    }

    static final class Reader implements Closeable {
        private final String file;
        private final DataInputStream in;
        private final int format;
        private final Header header;

        /** It closes the stream. {@code file} is for messages. */
        Reader(String file, InputStream bytes) throws IOException {
            this.file = file;
            this.in = new DataInputStream(new BufferedInputStream(bytes, 1 << 16));
            try {
                this.format = readFormat();
                this.header = readHeader();
            } catch (IOException | RuntimeException e) {
                in.close();
                throw e;
            }
        }

        Header header() {
            return header;
        }

        /** The lowest that a release must speak to read it. */
        int level() {
            return format;
        }

        String location() {
            return file;
        }

        /** Can be read once. */
        Stream<SavedTable> tables() {
            return LongStream.range(0, header.tables()).mapToObj(_ -> SavedTable.decode(frame()));
        }

        private int readFormat() throws IOException {
            ByteBuffer start = ByteBuffer.wrap(in.readNBytes(Long.BYTES + Integer.BYTES));
            if (start.limit() < Long.BYTES + Integer.BYTES || start.getLong() != MAGIC) {
                throw new BackupException(file + " is not a backup. Name the folder that `almanac backup` wrote");
            }
            int number = start.getInt();
            if (number < 1 || number > Levels.OWN.highest()) {
                throw new BackupException.OfLaterRelease(file, number);
            }
            return number;
        }

        private Header readHeader() {
            try {
                byte[] frame = frame();
                Header read = Cbor.decode(frame, 0, Header.class);
                return format == 1 ? read.of(Cbor.decode(frame, 0, AdminToken.class)) : read;
            } catch (CorruptFileException | JacksonException e) {
                throw new BackupException(file + ": " + e.getMessage());
            }
        }

        private byte[] frame() {
            try {
                int length = in.readInt();
                int checksum = in.readInt();
                byte[] bytes = in.readNBytes(Math.max(0, length));
                if (bytes.length != length || checksum(bytes) != checksum) {
                    throw BackupFolder.damaged(file);
                }
                return bytes;
            } catch (EOFException e) {
                throw BackupFolder.damaged(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() throws IOException {
            in.close();
        }
    }

    private static int checksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
