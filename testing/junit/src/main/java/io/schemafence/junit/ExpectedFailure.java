package io.schemafence.junit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a {@code @Test} that asserts the right result of a known issue. The build fails unless the test throws an
 * {@link AssertionError} whose message contains {@link #value}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** A part of the message that only the failing assertion has, such as its description. */
    String value();
}
