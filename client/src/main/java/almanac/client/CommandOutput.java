package almanac.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command's standard output, which fails in place of its end unless the command exits with 0. The command starts at the
 * first read, and is stopped if the stream is closed early. Its errors go where this program's do, unless they are redirected.
 */
public final class CommandOutput extends InputStream {
    /** What the command wrote may be only a part of its file. */
    static final class FailedException extends IOException {
        FailedException(String message) {
            super(message);
        }
    }

    private final ProcessBuilder command;
    private volatile @Nullable Process process;

    public CommandOutput(ProcessBuilder command) {
        this.command =
                command.redirectError().equals(Redirect.PIPE) ? command.redirectError(Redirect.INHERIT) : command;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        Process running = started();
        int read = running.getInputStream().read(buffer, offset, length);
        try {
            if (read < 0 && running.waitFor() != 0) {
                throw new FailedException(
                        "the command exited with " + running.exitValue() + ", so its output may not be whole");
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The thread was interrupted.");
        }
        return read;
    }

    private Process started() throws IOException {
        Process running = process;
        if (running == null) {
            try {
                running = command.start();
            } catch (IOException failure) {
                throw new FailedException(String.valueOf(failure.getMessage()));
            }
            process = running;
            running.getOutputStream().close();
        }
        return running;
    }

    @Override
    public void close() {
        Process running = process;
        if (running != null) {
            List<ProcessHandle> children =
                    running.isAlive() ? running.descendants().toList() : List.of();
            running.destroy();
            children.forEach(ProcessHandle::destroy);
        }
    }
}
