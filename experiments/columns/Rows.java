import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;

/** java Rows.java N: writes N rows in the main job's shape to a pipe, which `bench csv` can't. The first key is 100000000001. */
class Rows {
    public static void main(String[] args) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        try (var out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 20)) {
            out.write("sku,price,team\n".getBytes());
            long step = 1;
            for (long left = Long.parseLong(args[0]); left > 0; left--) {
                out.write((100_000_000_000L + step + "," + random.nextInt(1000) + "." + random.nextInt(10, 100) + ",team"
                                + random.nextInt(100) + "\n")
                        .getBytes());
                step = (step + 55_623_058_987L) % 900_000_000_000L;
            }
        }
    }
}
