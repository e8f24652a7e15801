import java.net.*;
import java.nio.file.Path;
import java.util.*;
import java.util.function.DoubleSupplier;

/** Loads each variant apart and times them in short turns, so that a busy machine slows all alike. Prints medians of CPU time. */
public class Turns {
    static final int ROUNDS = 80, WARM_UP = 20;

    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
        Map<String, List<DoubleSupplier>> variants = new LinkedHashMap<>();
        for (String name : List.of(arguments).subList(2, arguments.length)) {
            Path folder = Path.of(name);
            ClassLoader loader = new URLClassLoader(new URL[] {folder.toUri().toURL()}, ClassLoader.getSystemClassLoader());
            variants.put(folder.getFileName().toString(), (List<DoubleSupplier>) loader.loadClass("Checks")
                    .getMethod("figures", Path.class, int.class, int.class)
                    .invoke(null, folder, Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1])));
        }
        Map<DoubleSupplier, double[]> samples = new HashMap<>();
        for (int round = 0; round < ROUNDS; round++) {
            for (List<DoubleSupplier> figures : variants.values()) {
                for (DoubleSupplier figure : figures) samples.computeIfAbsent(figure, _ -> new double[ROUNDS])[round] = figure.getAsDouble();
            }
        }
        variants.forEach((name, figures) -> {
            System.out.print("| " + name);
            for (DoubleSupplier figure : figures) {
                System.out.printf(" | %.1f", Arrays.stream(samples.get(figure)).skip(WARM_UP).sorted().toArray()[(ROUNDS - WARM_UP) / 2]);
            }
            System.out.println(" |");
        });
    }
}
