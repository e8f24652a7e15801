package almanac.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** An HTTP reply. Status 0 stands for none, and then the body gives the cause. An edit's names its committer's URL, and says if the node is slow. */
record Reply(int status, byte[] body, @Nullable String committer, boolean isFromSlowNode) {
    Reply(int status, byte[] body) {
        this(status, body, null, false);
    }

    static Reply none(Object cause) {
        return new Reply(0, String.valueOf(cause).getBytes(UTF_8));
    }

    boolean isSuccess() {
        return status == 200;
    }

    /** Whether a write may or may not have happened, and is to be sent again under its key. */
    boolean isOpen() {
        return status == 0 || status == 408 || status == 429 || status >= 500;
    }

    /** The body, or a missing node if it is not JSON. */
    JsonNode json() {
        try {
            return JsonMapper.shared().readTree(body);
        } catch (JacksonException e) {
            return MissingNode.getInstance();
        }
    }

    String text() {
        return new String(body, UTF_8);
    }

    String errorCode() {
        return status == 0 ? "no_reply" : json().path("error").path("code").asString("http_" + status);
    }

    Reply requireSuccess(Object request) {
        if (!isSuccess()) {
            throw new BenchException(request + " failed: " + (status == 0 ? "no reply" : status) + " " + text());
        }
        return this;
    }
}
