package almanac.server.s3;

import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Fails a reply whose end can't be told from a cut connection. The HTTP client takes a cut among the headers for their
 * end, and the SDK would then read an empty body as an empty listing.
 */
final class WholeReplies implements ExecutionInterceptor {
    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
        SdkHttpResponse reply = context.httpResponse();
        boolean framed = reply.firstMatchingHeader("Content-Length")
                        .filter(length -> !length.isBlank())
                        .isPresent()
                || reply.firstMatchingHeader("Transfer-Encoding")
                        .filter("chunked"::equalsIgnoreCase)
                        .isPresent();
        if (!framed && reply.statusCode() != 204) {
            throw RetryableException.create("the reply was cut short");
        }
    }

    @Override
    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        if (context.response() instanceof ListObjectsV2Response page && page.isTruncated() == null) {
            throw RetryableException.create("the listing doesn't say whether it is whole");
        }
    }
}
