package almanac.cli.terminal;

import almanac.client.AlmanacClientException;
import almanac.client.Outcome;
import almanac.client.RefusedException;
import almanac.client.UnavailableException;

/** How a command ended. Scripts rely on the numbers. */
public enum Exit {
    OK(0, "Done."),
    FAILED(1, "Failed on this machine, a check found a fault, or an edit of `apply` was refused."),
    USAGE(2, "Wrong arguments."),
    NOT_FOUND(3, "No such row, table, tenant or upload."),
    CONFLICT(4, "Refused, because the table or the row is not as expected. Nothing was written."),
    REFUSED(5, "Refused for another reason, such as a broken file. Nothing was written."),
    DENIED(6, "The token is missing, wrong or not allowed to do this."),
    UNAVAILABLE(7, "The cluster did not answer. Nothing was written."),
    OUTCOME_UNKNOWN(8, "The write may be saved or not. The message says how to settle it.");

    private final int code;
    private final String meaning;

    Exit(int code, String meaning) {
        this.code = code;
        this.meaning = meaning;
    }

    public int code() {
        return code;
    }

    public String meaning() {
        return meaning;
    }

    /** Whether it promises that nothing was written. */
    public boolean saysUnwritten() {
        return this == CONFLICT || this == REFUSED || this == UNAVAILABLE;
    }

    /** For a read, or a write that is the first under its key. */
    public static Exit of(AlmanacClientException failure) {
        return failure instanceof UnavailableException
                ? UNAVAILABLE
                : of(Outcome.ofFailure(failure, /* isRetry= */ false));
    }

    /** An open outcome keeps the code of a wrong token or a missing tenant, since those promise nothing. */
    public static Exit of(Outcome<?> outcome) {
        return switch (outcome) {
            case Outcome.Committed<?> _ -> OK;
            case Outcome.Refused<?> refused -> ofRefusal(refused.cause());
            case Outcome.Unknown<?> unknown ->
                unknown.cause() instanceof RefusedException refused
                                && !ofRefusal(refused).saysUnwritten()
                        ? ofRefusal(refused)
                        : OUTCOME_UNKNOWN;
        };
    }

    /** By code, since the refusal of an upload that was polled comes with no status. */
    private static Exit ofRefusal(RefusedException refused) {
        return switch (refused.code()) {
            case "unauthorized", "forbidden" -> DENIED;
            case "conflict",
                    "row_changed",
                    "settings_changed",
                    "source_changed",
                    "table_exists",
                    "schema_mismatch",
                    "too_few_rows",
                    "too_many_removed",
                    "too_many_changed" -> CONFLICT;
            default -> refused.code().endsWith("not_found") ? NOT_FOUND : REFUSED;
        };
    }
}
