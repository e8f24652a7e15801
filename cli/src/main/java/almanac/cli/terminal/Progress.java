package almanac.cli.terminal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Shows a status line on standard error: redrawn in place on a terminal, and printed now and then into a log. */
public final class Progress implements AutoCloseable {
    private static final String ERASE_LINE = "\r\033[K";
    private static final int BAR_WIDTH = 20;

    private final boolean terminal = isTerminal();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("progress").factory());
    private volatile Supplier<String> line;
    private volatile boolean drawn;

    public Progress(boolean quiet, Supplier<String> line) {
        this.line = line;
        if (!quiet) {
            long periodMillis = terminal ? 200 : 5000;
            timer.scheduleWithFixedDelay(this::draw, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
        }
    }

    public void show(Supplier<String> line) {
        this.line = line;
    }

    /**
     * Describes a transfer.
     *
     * @param fraction how much of the whole is done, or NaN if the whole is unknown
     */
    public static String transfer(long doneBytes, double fraction, double bytesPerSecond) {
        String text = Text.bytes(doneBytes) + "  " + Text.bytes((long) bytesPerSecond) + "/s";
        if (!(fraction > 0) || bytesPerSecond == 0) {
            return text;
        }
        double leftSeconds = doneBytes * Math.max(0, 1 / fraction - 1) / bytesPerSecond;
        return bar(fraction) + "  " + text + "  " + Text.duration((long) (leftSeconds * 1e9)) + " left";
    }

    public static String bar(double fraction) {
        int percent = Math.clamp((int) (fraction * 100), 0, 100);
        int filled = percent * BAR_WIDTH / 100;
        return "[" + "#".repeat(filled) + "-".repeat(BAR_WIDTH - filled) + "] " + percent + "%";
    }

    private void draw() {
        drawn = true;
        System.err.print(terminal ? ERASE_LINE + line.get() : line.get() + "\n");
    }

    @Override
    public void close() {
        timer.close();
        if (terminal && drawn) {
            System.err.print(ERASE_LINE);
        }
    }

    /** Java's console knows only of standard input and output, which an upload or an export may have redirected. */
    private static boolean isTerminal() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/fd/2")).toString().matches("/dev/(pts/|tty).*");
        } catch (IOException e) {
            return false;
        }
    }
}
