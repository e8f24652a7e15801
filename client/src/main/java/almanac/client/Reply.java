package almanac.client;

import tools.jackson.databind.JsonNode;

/** A typed view of a reply. */
public interface Reply {
    /** The reply as it came, with any fields that this client doesn't know. */
    JsonNode json();
}
