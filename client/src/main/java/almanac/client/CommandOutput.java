package almanac.client;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;

/**
 * A command's standard output, which fails in place of its end unless the command exits with 0. The command starts at the
 * first read, and is stopped if the stream is closed early. Its errors go where this program's do, unless they are redirected.
 * As in a shell's pipeline, the output ends only once the command's children have closed it too.
 */
public final class CommandOutput extends InputStream {
    /** What the command wrote may be only a part of its file. */
    static final class FailedException extends IOException {
        FailedException(String message) {
            super(message);
        }
    }

    private final ProcessBuilder command;
    private volatile List<Process> pipeline = List.of();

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
        if (pipeline.isEmpty()) {
            pipeline = start();
            pipeline.get(0).getOutputStream().close();
        }
        int read = pipeline.get(pipeline.size() - 1).getInputStream().read(buffer, offset, length);
        if (read < 0) {
            requireSuccess();
        }
        return read;
    }

    /** Except on Windows, Java closes a process's output when that exits, though its children still write. So cat reads it. */
    private List<Process> start() throws FailedException {
        synchronized (command) {
            Redirect output = command.redirectOutput();
            try {
                return File.separatorChar == '/'
                        ? ProcessBuilder.startPipeline(List.of(command, new ProcessBuilder("cat")))
                        : List.of(command.start());
            } catch (IOException | IllegalArgumentException failure) {
                throw new FailedException(String.valueOf(failure.getMessage()));
            } finally {
                // A pipeline leaves its own pipe there.
                command.redirectOutput(output);
            }
        }
    }

    private void requireSuccess() throws IOException {
        try {
            for (Process process : pipeline) {
                if (process.waitFor() != 0) {
                    throw new FailedException(
                            "the command exited with " + process.exitValue() + ", so its output may not be whole");
                }
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The thread was interrupted.");
        }
    }

    @Override
    public void close() {
        for (Process process : pipeline) {
            List<ProcessHandle> children =
                    process.isAlive() ? process.descendants().toList() : List.of();
            process.destroy();
            children.forEach(ProcessHandle::destroy);
        }
    }
}
