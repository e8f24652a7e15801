package almanac.cli.terminal;

import almanac.client.AlmanacClientException;
import almanac.client.OutcomeUnknownException;
import almanac.client.RefusedException;
import almanac.client.UnavailableException;

/** How a command ended. Scripts rely on the numbers. */
public enum Exit {
    OK(0, "Done."),
    FAILED(1, "Failed on this machine, or a check found a fault."),
    USAGE(2, "Wrong arguments."),
    NOT_FOUND(3, "No such row, table, tenant or upload."),
    CONFLICT(4, "Refused, because the table or the row is not as expected. Nothing was written."),
    REFUSED(5, "Refused for another reason, such as a broken file. Nothing was written."),
    DENIED(6, "The token is missing, wrong or not allowed to do this."),
    UNAVAILABLE(7, "The cluster did not answer. Nothing was written."),
    OUTCOME_UNKNOWN(8, "The write may be saved or not. Run it again with the same idempotency key.");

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

    public static Exit of(AlmanacClientException failure) {
        return switch (failure) {
            case OutcomeUnknownException _ -> OUTCOME_UNKNOWN;
            case UnavailableException _ -> UNAVAILABLE;
            // By code, since the refusal of an upload that was polled comes with no status.
            case RefusedException refused ->
                switch (refused.code()) {
                    case "unauthorized", "forbidden" -> DENIED;
                    case "conflict", "row_changed", "table_exists", "schema_mismatch", "too_few_rows" -> CONFLICT;
                    default -> refused.code().endsWith("not_found") ? NOT_FOUND : REFUSED;
                };
        };
    }
}
