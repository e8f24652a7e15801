package almanac.format.block;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import almanac.format.CorruptFileException;
import almanac.format.Encoder;
import almanac.format.KeyHash;
import almanac.format.Keys;
import almanac.format.Rows;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Properties [SEEDS]: seeded checks of the codec against plain maps. A cell here is any bytes, as a Latin-1 string. */
final class Properties {
    private static final int KINDS = 12;

    private Properties() {}

    public static void main(String[] args) {
        int seeds = args.length > 0 ? Integer.parseInt(args[0]) : 100;
        check("answers as a map does, with any number of shards", seeds, Properties::answersAsAMapDoes);
        check("holds rows of 1 MiB and 500 columns", 2, Properties::holdsTheLargestRows);
        check("indexes a file in which every row has one key", 1, Properties::indexesOneKeyRepeated);
        check("gives no wrong answer after damage", seeds / 4, Properties::damageGivesNoWrongAnswer);
        check("keeps up with rows that change their shape", 1, Properties::followsADriftingFile);
    }

    private static void answersAsAMapDoes(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<List<String>>> chunks = chunks(random, 1 + random.nextInt(8), 1 << random.nextInt(14));
        Stored whole = new Stored(chunks, 0, seed);
        Stored split = new Stored(chunks, 1 + random.nextInt(Slices.BITS), seed);
        whole.assertAnswers();
        split.assertAnswers();
        require(Arrays.deepEquals(whole.indexes, split.indexes), "the index depends on the shards");
    }

    private static void holdsTheLargestRows(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<List<String>>> chunks = chunks(random, 501, 300);
        for (List<List<String>> chunk : chunks) {
            chunk.getFirst().set(0, bytes(random, 2048, 256));
            chunk.getFirst().set(1 + random.nextInt(500), bytes(random, 1 << 20, random.nextBoolean() ? 4 : 256));
            chunk.getLast().replaceAll(_ -> bytes(random, 2048, 256));
        }
        new Stored(chunks, 2, seed).assertAnswers();
    }

    private static void indexesOneKeyRepeated(long seed) {
        List<List<String>> rows = IntStream.range(0, 200_000).mapToObj(row -> List.of("key", "" + row)).toList();
        new Stored(List.of(rows, rows), 3, seed).assertAnswers();
    }

    private static void damageGivesNoWrongAnswer(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<List<String>>> chunks = chunks(random, 1 + random.nextInt(5), 600);
        Stored stored = new Stored(chunks, 0, seed);
        List<byte[]> sections = stored.sectionBytes.getFirst();
        int noticed = 0;
        for (int round = 0; round < 200; round++) {
            List<byte[]> files = random.nextBoolean() ? sections : List.of(stored.indexes);
            byte[] file = files.get(random.nextInt(files.size()));
            byte[] sound = file.clone();
            damage(random, file, files.get(random.nextInt(files.size())), files == sections ? Blocks.BYTES : SliceLayout.LINE_BYTES);
            try {
                stored.assertAnswers();
            } catch (CorruptFileException expected) {
                noticed++;
            }
            System.arraycopy(sound, 0, file, 0, sound.length);
        }
        require(noticed > 20, "the damage hit too little that is read");
    }

    /** A flipped bit, a unit of zeros, or a sound unit from elsewhere. */
    private static void damage(SplittableRandom random, byte[] file, byte[] other, int unit) {
        int at = random.nextInt(file.length / unit) * unit;
        switch (random.nextInt(4)) {
            case 0 -> file[at + random.nextInt(unit)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            case 1 -> Arrays.fill(file, at, at + unit, (byte) 0);
            case 2 -> System.arraycopy(other, Math.min(at, other.length - unit), file, at, unit);
            default -> System.arraycopy(file, random.nextInt(file.length / unit) * unit, file, at, unit);
        }
    }

    private static void followsADriftingFile(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Packer packer = new Packer(new KeyHash(seed), new Learner());
        for (int kind : new int[] {0, 3, 1, 5, 2, 8, 0}) {
            double worse = 0;
            for (int turn = 0; turn < 12; turn++) {
                Chunk chunk = chunk(IntStream.range(0, 20_000)
                        .mapToObj(row -> List.of("" + (100_000 + row), cell(random, kind, "")))
                        .toList());
                worse = (double) packer.pack(chunk, 1).blocks().remaining()
                        / new Packer(new KeyHash(seed), new Learner()).pack(chunk, 1).blocks().remaining();
            }
            require(worse < 1.3, "cells of kind " + kind + " take " + worse + " times what they would alone");
        }
    }

    /** All the bytes of some chunks, as the holders of their shards would have them. */
    static final class Stored {
        final KeyHash hash;
        final int shardBits;
        final Map<String, List<String>> firstRows = new LinkedHashMap<>();
        final List<List<Section>> sections = new ArrayList<>();
        final List<List<byte[]>> sectionBytes = new ArrayList<>();
        final byte[][] indexes = new byte[Slices.COUNT][];

        Stored(List<List<List<String>>> chunks, int shardBits, long seed) {
            this.hash = new KeyHash(seed);
            this.shardBits = shardBits;
            Map<String, List<String>> repeats = new HashMap<>();
            for (List<String> row : chunks.stream().flatMap(List::stream).toList()) {
                List<String> first = firstRows.putIfAbsent(row.getFirst(), row);
                if (first != null) {
                    repeats.computeIfAbsent(encoded(first), _ -> new ArrayList<>()).add(encoded(row));
                }
            }
            List<Packer.Packed> frames = pack(chunks, new SplittableRandom(seed));
            Map<String, List<String>> reported = new HashMap<>();
            for (int number = 0; number < 1 << shardBits; number++) {
                write(frames, Slices.ofShard(number, shardBits));
                index(open(number), reported);
            }
            require(reported.equals(repeats), "the duplicates are wrong");
        }

        Shard open(int number) {
            return new Shard(hash, Slices.ofShard(number, shardBits), sections.get(number), sources(sectionBytes.get(number)));
        }

        List<Source.InMemory> indexesOf(Shard shard) {
            return sources(List.of(indexes).subList(shard.slices().first(), shard.slices().end()));
        }

        void assertAnswers() {
            Map<Integer, List<String>> asked = new HashMap<>();
            for (String present : firstRows.keySet()) {
                for (String key : List.of(present, present + "0", present.substring(present.length() / 2))) {
                    int number = KeyHash.partition(hash.of(key.getBytes(ISO_8859_1)), shardBits);
                    asked.computeIfAbsent(number, _ -> new ArrayList<>()).add(key);
                }
            }
            asked.forEach((number, keys) -> {
                Shard shard = open(number);
                Rows rows = new Finder(shard, indexesOf(shard)).find(Keys.of(keys.size(), key -> keys.get(key).getBytes(ISO_8859_1)));
                for (int key = 0; key < keys.size(); key++) {
                    List<String> row = firstRows.get(keys.get(key));
                    byte[] cells = row == null ? null : encoded(row.subList(1, row.size())).getBytes(ISO_8859_1);
                    require(Arrays.equals(rows.stored(key), cells), "a wrong answer");
                }
            });
        }

        private List<Packer.Packed> pack(List<List<List<String>>> chunks, SplittableRandom salts) {
            Packer packer = new Packer(hash, new Learner());
            return chunks.stream()
                    .map(rows -> packer.pack(chunk(rows), salts.nextLong()))
                    .map(packed -> new Packer.Packed(packed.frame(), ByteBuffer.wrap(copy(packed.blocks())), packed.order()))
                    .toList();
        }

        /** Two frames a section. */
        private void write(List<Packer.Packed> frames, Slices slices) {
            sections.add(new ArrayList<>());
            sectionBytes.add(new ArrayList<>());
            for (int first = 0; first < frames.size(); first += 2) {
                Encoder out = new Encoder();
                Section.Writer writer = new Section.Writer(slices, bytes -> out.raw(copy(bytes), 0, bytes.remaining()));
                frames.subList(first, Math.min(frames.size(), first + 2)).forEach(writer::add);
                sections.getLast().add(writer.finish());
                sectionBytes.getLast().add(out.toBytes());
            }
        }

        private void index(Shard shard, Map<String, List<String>> repeats) {
            Indexer indexer = new Indexer(shard);
            IntStream.range(shard.slices().first(), shard.slices().end()).forEach(slice ->
                    indexes[slice] = copy(indexer.index(slice, (first, later) -> repeats
                            .computeIfAbsent(rowAt(shard, slice, first), _ -> new ArrayList<>())
                            .add(rowAt(shard, slice, later)))));
        }

        static String rowAt(Shard shard, int slice, long position) {
            Buffer row = new Buffer(0);
            Place place = new Place();
            place.set(shard, slice, position);
            place.readRow(new RowReader(), row);
            return new String(row.bytes, 0, row.size, ISO_8859_1);
        }

        private static List<Source.InMemory> sources(List<byte[]> files) {
            return files.stream().map(file -> new Source.InMemory(MemorySegment.ofArray(file))).toList();
        }

        private static byte[] copy(ByteBuffer bytes) {
            byte[] copy = new byte[bytes.remaining()];
            bytes.duplicate().get(copy);
            return copy;
        }
    }

    /** Columns that change their kind now and then, with some odd cells and some that are one bit off. */
    static List<List<List<String>>> chunks(SplittableRandom random, int fields, int mostRows) {
        int[] kinds = random.ints(fields, 0, KINDS).toArray();
        int oddOneIn = 1 << random.nextInt(4, 20);
        List<List<List<String>>> chunks = new ArrayList<>();
        for (int left = 1 + random.nextInt(6); left > 0; left--) {
            chunks.add(new ArrayList<>());
            for (int rows = 1 + random.nextInt(mostRows); rows > 0; rows--) {
                List<String> row = new ArrayList<>();
                for (int kind : kinds) {
                    String cell = cell(random, random.nextInt(oddOneIn) == 0 ? random.nextInt(KINDS) : kind, row.isEmpty() ? "k" + random.nextInt() : row.getFirst());
                    row.add(random.nextInt(oddOneIn) == 0 ? oneBitOff(random, cell) : cell);
                }
                chunks.getLast().add(row);
            }
            if (random.nextInt(3) == 0) {
                kinds[random.nextInt(fields)] = random.nextInt(KINDS);
            }
        }
        return chunks;
    }

    private static String cell(SplittableRandom random, int kind, String key) {
        return switch (kind) {
            case 0 -> "" + random.nextInt(100_000, 1_000_000);
            case 1 -> "" + (random.nextLong() >> random.nextInt(64));
            case 2 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 3 -> HexFormat.of().toHexDigits(random.nextLong()).toUpperCase(Locale.ROOT).repeat(4);
            case 4 -> "";
            case 5 -> "tier".repeat(random.nextInt(8)) + "\0".repeat(random.nextInt(3));
            case 6 -> key;
            case 7 -> bytes(random, random.nextInt(20), 256);
            case 8 -> "the " + bytes(random, random.nextInt(300), 6);
            case 9 -> "\u00ff\u00ffab".repeat(random.nextInt(40)) + random.nextInt(1000);
            case 10 -> "x".repeat(random.nextInt(60, 135));
            default -> "host-" + random.nextInt(1 << random.nextInt(1, 20)) + ".example.com";
        };
    }

    private static String oneBitOff(SplittableRandom random, String cell) {
        byte[] bytes = (cell.isEmpty() ? "\0" : cell).getBytes(ISO_8859_1);
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return new String(bytes, ISO_8859_1);
    }

    private static String bytes(SplittableRandom random, int length, int values) {
        return new String(random.ints(length, 0, values).toArray(), 0, length);
    }

    static Chunk chunk(List<List<String>> rows) {
        StringBuilder text = new StringBuilder();
        IntStream.Builder bounds = IntStream.builder();
        rows.forEach(row -> row.forEach(cell -> bounds.add(text.length()).add(text.append(cell).length())));
        byte[] bytes = text.repeat('7', Chunk.SLACK_BYTES).toString().getBytes(ISO_8859_1);
        return new Chunk(bytes, bounds.build().toArray(), rows.getFirst().size(), rows.size());
    }

    static String encoded(List<String> fields) {
        Encoder out = new Encoder();
        fields.forEach(field -> out.bytes(field.getBytes(ISO_8859_1)));
        return new String(out.toBytes(), ISO_8859_1);
    }

    private static void check(String promise, int seeds, LongConsumer property) {
        for (long seed = 1; seed <= seeds; seed++) {
            try {
                property.accept(seed);
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("not so with seed " + seed + ": it " + promise, e);
            }
        }
        System.out.println("It " + promise + ": " + seeds + " seeds");
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(otherwise);
        }
    }
}
