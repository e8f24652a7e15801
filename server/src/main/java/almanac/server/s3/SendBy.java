package almanac.server.s3;

import java.time.Instant;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** Stops each attempt at a request that was signed after its {@link #LATEST}, as by a process that was paused. */
final class SendBy implements ExecutionInterceptor {
    static final ExecutionAttribute<Instant> LATEST = new ExecutionAttribute<>("almanac-send-by");

    @Override
    public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
        if (attributes
                .getOptionalAttribute(LATEST)
                .filter(Instant.now()::isAfter)
                .isPresent()) {
            throw NonRetryableException.create("the request was held up for too long to be sent");
        }
    }
}
