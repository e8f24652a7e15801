package almanac.cli.routes;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import java.util.Locale;
import java.util.function.Function;

/** @param prepare makes what the request needs in a tenant, and returns it unsent */
record Case(String name, Outcome outcome, Function<Tenant, Request> prepare) {
    /** Room for a sentence and some quoted input, but not for an echo of all of it. */
    private static final int LONGEST_MESSAGE = 1000;

    enum Outcome {
        SERVED("ok"),
        /** Within the API's limits, but perhaps more than so small a heap can hold. */
        SERVED_IF_IT_FITS("ok|413 .*"),
        REFUSED("(400|413) .*"),
        /** For input whose meaning isn't known, such as a version that no table has. */
        ANSWERED("ok|4.. .*|503 version_not_reached");

        private final String pattern;

        Outcome(String pattern) {
            this.pattern = pattern;
        }

        void check(SmallCluster.Reply reply) {
            String summary = "ok";
            if (reply.failed()) {
                String code = reply.firstError().required("code").asString();
                String message = reply.firstError().required("message").asString();
                assertThat(message.length())
                        .as("the message's length in %s", reply)
                        .isBetween(1, LONGEST_MESSAGE);
                assertThat(message).endsWith(".");
                summary = ErrorCode.valueOf(code.toUpperCase(Locale.ROOT)).status() + " " + code;
            }
            assertThat(summary).as("%s", reply).matches(pattern);
        }
    }
}
