package almanac.client;

/** A reply from a serving copy, with its labels. */
public interface CopyReply extends Reply {
    /** The reply's rows are exactly the table at this version. */
    default long version() {
        return json().required("version").asLong();
    }

    /** Whether the copy has not been known to be current for 5 s. */
    default boolean stale() {
        return json().required("stale").asBoolean();
    }

    /** The id of the node that answered. */
    default String copy() {
        return json().required("copy").asString();
    }
}
