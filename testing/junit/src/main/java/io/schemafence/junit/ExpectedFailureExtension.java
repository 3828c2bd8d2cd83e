package io.schemafence.junit;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        requireFailure(
                method.getExecutable().getAnnotation(ExpectedFailure.class).value(), invocation::proceed);
    }

    static void requireFailure(String expectedMessage, Executable test) throws Throwable {
        if (expectedMessage.isBlank()) {
            throw new IllegalArgumentException("the value of @ExpectedFailure is blank");
        }
        try {
            test.execute();
        } catch (AssertionError e) {
            if (String.valueOf(e.getMessage()).contains(expectedMessage)) {
                return;
            }
            throw e;
        }
        throw new AssertionError("the test passed, but @ExpectedFailure requires the failure \"" + expectedMessage
                + "\"; if the issue is fixed, remove the annotation and its row in docs/known-issues.md");
    }
}
