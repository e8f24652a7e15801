package almanac.server.s3;

import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** Counts how often the SDK sends a request that carries a counter. */
final class Attempts implements ExecutionInterceptor {
    static final ExecutionAttribute<AtomicInteger> COUNTER = new ExecutionAttribute<>("almanac-attempts");

    @Override
    public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
        attributes.getOptionalAttribute(COUNTER).ifPresent(AtomicInteger::incrementAndGet);
    }
}
