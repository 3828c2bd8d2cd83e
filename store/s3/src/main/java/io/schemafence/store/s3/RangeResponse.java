package io.schemafence.store.s3;

import com.google.common.base.Strings;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * A response whose body starts at the requested offset.
 *
 * @param expectedLength the number of requested bytes that the object has. The body may end earlier
 */
record RangeResponse(ResponseInputStream<GetObjectResponse> body, long expectedLength) {
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-\\d+/(\\d{1,18})");

    /** Aborts {@code body} and throws unless its headers describe the range from {@code firstOffset} to {@code lastOffset}. */
    static RangeResponse validateResponse(
            ResponseInputStream<GetObjectResponse> body, long firstOffset, long lastOffset) throws IOException {
        GetObjectResponse headers = body.response();
        int statusCode = headers.sdkHttpResponse().statusCode();
        Matcher range = CONTENT_RANGE.matcher(Strings.nullToEmpty(headers.contentRange()));
        if (range.matches() && Long.parseLong(range.group(1)) == firstOffset) {
            return new RangeResponse(body, Math.min(lastOffset + 1, Long.parseLong(range.group(2))) - firstOffset);
        }
        // A server may ignore a range that covers the object. A proxy's error page has no ETag.
        if (statusCode == 200
                && headers.contentRange() == null
                && headers.eTag() != null
                && firstOffset == 0
                && headers.contentLength() != null
                && headers.contentLength() <= lastOffset + 1) {
            return new RangeResponse(body, headers.contentLength());
        }
        body.abort();
        throw new IOException("The response to a request for bytes " + firstOffset + "-" + lastOffset + " has status "
                + statusCode + " and Content-Range " + headers.contentRange()
                + "; the server and every proxy must support range requests");
    }
}
