package almanac.server.resp;

import almanac.engine.core.ErrorCode;

/** The commands between {@code MULTI} and {@code EXEC}, kept as they were sent. They then run as a pipeline would. */
final class Transaction {
    final RespParser queued = new RespParser();
    private int count;
    private boolean failed;

    void add(RespParser command) {
        if (queued.unreadBytes() + command.commandBytes() > RespParser.MAX_COMMAND_BYTES) {
            throw ErrorCode.TOO_LARGE.because("The commands between MULTI and EXEC have at most "
                    + (RespParser.MAX_COMMAND_BYTES >> 20) + " MiB. Send fewer at a time.");
        }
        queued.feed(command);
        count++;
    }

    /** One of its commands was refused, so none will run. */
    void fail() {
        failed = true;
    }

    /** Starts the reply to {@code EXEC}, and returns whether the commands are to run. */
    boolean start(RespWriter out) {
        if (failed) {
            out.error("EXECABORT", "Transaction discarded because of previous errors.");
        } else {
            out.head('*', count);
        }
        return !failed;
    }
}
