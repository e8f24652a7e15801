package almanac.format.block;

import com.github.luben.zstd.*;
import java.util.*;

/** Strings SHAPE-OR-FILE FIELD: ways to compress one column so that a cell can be read alone. Each learns from one chunk, and packs the next. */
final class Strings {
    /** Cells end to end, each followed by 0xff, which UTF-8 never has. */
    record Cells(byte[] text, int[] starts) {
        static Cells of(Chunk chunk, int field) {
            Buffer text = new Buffer(0);
            int[] starts = new int[chunk.rows() + 1];
            for (int row = 0; row < chunk.rows(); row++) {
                byte[] cell = chunk.cell(row, field);
                System.arraycopy(cell, 0, text.reach(starts[row] + cell.length + 16), starts[row], cell.length);
                text.bytes[starts[row] + cell.length] = -1;
                starts[row + 1] = starts[row] + cell.length + 1;
            }
            return new Cells(text.bytes, starts);
        }

        int count() { return starts.length - 1; }
        int end(int cell) { return starts[cell + 1] - 1; }
        List<byte[]> list() {
            List<byte[]> all = new ArrayList<>();
            for (int cell = 0; cell < count(); cell++) all.add(Arrays.copyOfRange(text, starts[cell], end(cell)));
            Collections.shuffle(all, new Random(1));
            return all;
        }
    }

    interface Scheme {
        void packAll(Cells cells, byte[] out, int[] starts, int[] ends);
        void unpack(byte[] codes, int from, int to, byte[] out, int length);
    }

    interface ByCell extends Scheme {
        int pack(byte[] text, int from, int to, byte[] out, int at);

        default void packAll(Cells cells, byte[] out, int[] starts, int[] ends) {
            for (int cell = 0, at = 0; cell < cells.count(); cell++) { starts[cell] = at; at = ends[cell] = pack(cells.text, cells.starts[cell], cells.end(cell), out, at); }
        }
    }

    /** FSST with codes of 8 or 12 bits, and a table of all pairs of bytes. With 12, every byte has a code. */
    static final class Wide implements ByCell {
        final int bits, multiplier, slotShift;
        final long[] words = new long[4096], longWords;
        final byte[] lengths = new byte[4096];
        final char[] shorts = new char[1 << 16];
        final int[] longs;

        Wide(List<byte[]> cells, int bits, int longest, int hashed, int sampleBytes) {
            this.bits = bits;
            multiplier = 0x9e3779b1 << 8 * (4 - hashed);
            slotShift = 32 - bits - 2;
            longWords = new long[4 << bits];
            longs = new int[4 << bits];
            adopt(Map.of(), hashed);
            for (int round = 0; round < 7; round++) {
                Map<Symbols.Symbol, Integer> gains = new HashMap<>();
                for (int cell = 0, bytes = 0; cell < cells.size() && bytes < sampleBytes; bytes += cells.get(cell++).length) {
                    byte[] text = Arrays.copyOf(cells.get(cell), cells.get(cell).length + 16);
                    int end = text.length - 16;
                    text[end] = -1;
                    for (int at = 0, before = -1; at < end; ) {
                        int length = match(Words.get(text, at)) >>> 12;
                        credit(gains, text, at, length);
                        if (round < 6 && before >= 0 && at - before < longest) credit(gains, text, before, Math.min(longest, at + length - before));
                        before = at;
                        at += length;
                    }
                }
                adopt(gains, hashed);
            }
        }

        void credit(Map<Symbols.Symbol, Integer> gains, byte[] text, int at, int length) {
            gains.merge(new Symbols.Symbol(Words.get(text, at) & Words.firstBytes(length), length), length == 1 ? 8 : length, Integer::sum);
        }

        void adopt(Map<Symbols.Symbol, Integer> gains, int hashed) {
            Arrays.fill(longs, 0);
            Arrays.fill(longWords, -1);
            int code = 0;
            for (; bits > 8 && code < 256; code++) { words[code] = code; lengths[code] = 1; }
            for (var entry : gains.entrySet().stream().sorted(Map.Entry.comparingByValue(Comparator.reverseOrder())).toList()) {
                long word = entry.getKey().word();
                int length = entry.getKey().length(), slot = (int) word * multiplier >>> slotShift;
                if (code == (1 << bits) - 1 || length == 1 && bits > 8 || length > 2 && (length < hashed || longs[slot] != 0)) continue;
                if (length > 2) { longWords[slot] = word; longs[slot] = (length << 12 | code) << 8 | 64 - 8 * length; }
                words[code] = word;
                lengths[code++] = (byte) length;
            }
            Arrays.fill(shorts, (char) (1 << 12 | 255));
            for (int one = 0; one < code; one++) for (int next = 0; lengths[one] == 1 && next < 256; next++) shorts[next << 8 | (int) words[one]] = (char) (1 << 12 | one);
            for (int one = 0; one < code; one++) if (lengths[one] == 2) shorts[(int) words[one]] = (char) (2 << 12 | one);
        }

        int match(long word) {
            int slot = (int) word * multiplier >>> slotShift, entry = longs[slot], shorter = shorts[(char) word];
            long differs = (longWords[slot] ^ word) << entry;
            return shorter ^ (shorter ^ entry >>> 8) & -(Long.numberOfLeadingZeros(differs) >>> 6);
        }

        public int pack(byte[] text, int from, int to, byte[] out, int at) {
            return bits == 8 ? packBytes(text, from, to, out, at) : packBits(text, from, to, out, at);
        }

        int packBytes(byte[] text, int from, int to, byte[] out, int at) {
            while (from < to) {
                long word = Words.get(text, from);
                int match = match(word), code = match & 255;
                Words.setInt(out, at, code | (int) word << 8);
                at += code + 257 >>> 8;
                from += match >>> 12;
            }
            return at;
        }

        int packBits(byte[] text, int from, int to, byte[] out, int at) {
            int held = 0, count = 0;
            while (from < to) {
                int match = match(Words.get(text, from));
                held |= (match & 4095) << count;
                count += bits;
                Words.setInt(out, at, held);
                at += count >>> 3;
                held >>>= count & ~7;
                count &= 7;
                from += match >>> 12;
            }
            return at + (count + 7 >>> 3);
        }

        public void unpack(byte[] codes, int from, int to, byte[] out, int length) {
            if (bits > 8) {
                for (int at = 0, bit = 0; at < length; bit += bits) {
                    int code = (int) Words.bitsFrom(codes, from, bit) & (1 << bits) - 1;
                    Words.set(out, at, words[code]);
                    at += lengths[code];
                }
                return;
            }
            for (int at = 0; at < length; ) {
                int code = codes[from++] & 255;
                if (code == 255) out[at++] = codes[from++];
                else { Words.set(out, at, words[code]); at += lengths[code]; }
            }
        }
    }

    /** Symbols of one or two bytes alone, which need no hash. */
    record Pairs(Wide table) implements ByCell {
        public int pack(byte[] text, int from, int to, byte[] out, int at) {
            char[] shorts = table.shorts;
            while (from < to) {
                int word = Words.getInt(text, from), match = shorts[(char) word], code = match & 255;
                Words.setInt(out, at, code | word << 8);
                at += code + 257 >>> 8;
                from += match >>> 12;
            }
            return at;
        }

        public void unpack(byte[] codes, int from, int to, byte[] out, int length) { table.unpack(codes, from, to, out, length); }
    }

    /** A code of up to 12 bits for each byte. */
    static final class Huffman implements ByCell {
        final int[] codes = new int[256], widths = new int[256];
        final char[] table = new char[4096];

        Huffman(List<byte[]> cells) {
            long[] counts = new long[256];
            for (byte[] cell : cells) for (byte one : cell) counts[one & 255]++;
            Arrays.fill(widths, 12);
            for (int free = 4096 - 256, best = 0; best >= 0; ) {
                best = -1;
                for (int one = 0; one < 256; one++) if (4096 >> widths[one] <= free && (best < 0 || counts[one] << widths[one] > counts[best] << widths[best])) best = one;
                if (best >= 0) free -= 4096 >> widths[best]--;
            }
            for (int width = 1, next = 0; width <= 12; width++) for (int one = 0; one < 256; one++) if (widths[one] == width) {
                codes[one] = Integer.reverse(next) >>> 20;
                next += 4096 >> width;
                for (int at = codes[one]; at < 4096; at += 1 << width) table[at] = (char) (width << 8 | one);
            }
        }

        public int pack(byte[] text, int from, int to, byte[] out, int at) {
            long held = 0;
            int count = 0;
            while (from < to) {
                int a = text[from++] & 255;
                held |= (long) codes[a] << count; count += widths[a];
                if (from + 3 <= to) {
                    int word = Words.getInt(text, from), b = word & 255, c = word >>> 8 & 255, d = word >>> 16 & 255;
                    held |= (long) codes[b] << count; count += widths[b];
                    held |= (long) codes[c] << count; count += widths[c];
                    held |= (long) codes[d] << count; count += widths[d];
                    from += 3;
                }
                Words.set(out, at, held);
                at += count >>> 3; held >>>= count & ~7; count &= 7;
            }
            return at + (count + 7 >>> 3);
        }

        public void unpack(byte[] bytes, int from, int to, byte[] out, int length) {
            for (int at = 0, bit = 0; at < length; at += 4) {
                long word = Words.bitsFrom(bytes, from, bit);
                for (int one = 0; one < 4; one++) {
                    int entry = table[(int) word & 4095];
                    out[at + one] = (byte) entry; word >>>= entry >>> 8; bit += entry >>> 8;
                }
            }
        }
    }

    /** A Zstandard frame for each cell, with a trained dictionary. */
    static final class Zipped implements ByCell {
        final ZstdCompressCtx zip = new ZstdCompressCtx().setLevel(1).setMagicless(true).setContentSize(false).setDictID(false);
        final ZstdDecompressCtx unzip = new ZstdDecompressCtx().setMagicless(true);

        Zipped(List<byte[]> cells) {
            if (cells.isEmpty()) return;
            ZstdDictTrainer trainer = new ZstdDictTrainer(1 << 20, 32 << 10);
            cells.forEach(trainer::addSample);
            byte[] dictionary = trainer.trainSamples();
            zip.loadDict(new ZstdDictCompress(dictionary, 1));
            unzip.loadDict(new ZstdDictDecompress(dictionary));
        }

        public int pack(byte[] text, int from, int to, byte[] out, int at) { return at + zip.compressByteArray(out, at, out.length - at, text, from, to - from); }
        public void unpack(byte[] codes, int from, int to, byte[] out, int length) { unzip.decompressByteArray(out, 0, length, codes, from, to - from); }
    }

    /** The codec's own, which packs many cells at once. */
    record Chosen(Symbols symbols, int[] offsets, byte[] some) implements Scheme {
        public void packAll(Cells cells, byte[] out, int[] starts, int[] ends) {
            int[] bounds = new int[Symbols.Matcher.STRETCHES + 1];
            for (int next = 0; next < cells.count(); next += Batch.MAX_ROWS) {
                int first = next, count = Math.min(Batch.MAX_ROWS, cells.count() - first), from = cells.starts[first];
                System.arraycopy(cells.text, from, some, 0, cells.starts[first + count] - from);
                Arrays.setAll(bounds, stretch -> cells.starts[first + count * stretch / Symbols.Matcher.STRETCHES] - from);
                symbols.matcher().pack(some, bounds, out, 2 * from, offsets);
                for (int cell = first; cell < first + count; cell++) { starts[cell] = offsets[cells.starts[cell] - from]; ends[cell] = offsets[cells.end(cell) - from]; }
            }
        }

        public void unpack(byte[] codes, int from, int to, byte[] out, int length) { symbols.unpack(codes, from, out, 0, length); }
    }

    public static void main(String[] args) {
        Input input = new Input(args[0], Long.MAX_VALUE);
        List<byte[]> sample = Cells.of(input.next(), Integer.parseInt(args[1])).list();
        Cells cells = Cells.of(input.next(), Integer.parseInt(args[1]));
        Map<String, Scheme> schemes = new LinkedHashMap<>();
        schemes.put("Symbols", new Chosen(SymbolLearner.learn(sample), new int[1 << 20], new byte[1 << 20]));
        schemes.put("8 bits, all pairs", new Wide(sample, 8, 8, 3, 32 << 10));
        schemes.put("10 bits", new Wide(sample, 10, 8, 3, 128 << 10));
        schemes.put("12 bits, by 3", new Wide(sample, 12, 8, 3, 256 << 10));
        schemes.put("12 bits, by 4", new Wide(sample, 12, 8, 4, 256 << 10));
        schemes.put("pairs alone", new Pairs(new Wide(sample, 8, 2, 3, 32 << 10)));
        schemes.put("Huffman", new Huffman(sample));
        schemes.put("zstd, dictionary", new Zipped(sample));
        schemes.put("zstd, 4 KiB pages", new Zipped(List.of()));
        int bytes = cells.starts[cells.count()];
        Cells pages = new Cells(cells.text, java.util.stream.IntStream.rangeClosed(0, bytes / 4096).map(page -> page * 4096).toArray());
        Map<String, List<Double>> figures = new HashMap<>();
        byte[] packed = new byte[4 * bytes], out = new byte[1 << 20];
        for (int run = 0; run < 21; run++) schemes.forEach((name, scheme) -> {
            Cells units = name.endsWith("pages") ? pages : cells;
            int[] starts = new int[units.count()], ends = starts.clone();
            figures.computeIfAbsent(name + "p", _ -> new ArrayList<>()).add(Contender.nanos(cells.count(), () -> {
                scheme.packAll(units, packed, starts, ends);
            }));
            figures.computeIfAbsent(name + "u", _ -> new ArrayList<>()).add(Contender.nanos(units.count(), () -> {
                for (int cell = 0; cell < units.count(); cell++) {
                    int length = units.end(cell) - units.starts[cell];
                    scheme.unpack(packed, starts[cell], ends[cell], out, length);
                    if (!Arrays.equals(out, 0, length, units.text, units.starts[cell], units.end(cell))) throw new AssertionError(name);
                }
            }));
            figures.put(name, List.of((double) (Arrays.stream(ends).sum() - Arrays.stream(starts).sum()) / cells.count()));
        });
        System.out.printf("%s, field %s: %.1f bytes a cell%n", args[0], args[1], (double) bytes / cells.count() - 1);
        for (String name : schemes.keySet()) System.out.printf("  %-18s %6.1f bytes, pack %5.0f ns, read %5.0f%n", name,
                figures.get(name).getFirst(), Contender.median(figures.get(name + "p")), Contender.median(figures.get(name + "u")));
    }
}
