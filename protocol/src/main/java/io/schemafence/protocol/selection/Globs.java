package io.schemafence.protocol.selection;

/** Compares globs of {@code keyspace.table} names: {@code *} matches any characters and {@code ?} matches one. */
public final class Globs {
    private Globs() {}

    /**
     * Returns whether {@code glob} matches {@code name}. If {@code name} is a glob too, true means that {@code glob} matches
     * all that it matches. Backtracks only to the last star, so no glob takes exponential time.
     */
    public static boolean matchesGlob(String glob, String name) {
        int globIndex = 0;
        int nameIndex = 0;
        int starIndex = -1;
        int starMatchEnd = 0;
        while (nameIndex < name.length()) {
            boolean inGlob = globIndex < glob.length();
            char character = name.charAt(nameIndex);
            if (inGlob && glob.charAt(globIndex) == '*') {
                starIndex = globIndex++;
                starMatchEnd = nameIndex;
            } else if (inGlob
                    && character != '*'
                    && (glob.charAt(globIndex) == '?' || glob.charAt(globIndex) == character)) {
                globIndex++;
                nameIndex++;
            } else if (starIndex >= 0) {
                globIndex = starIndex + 1;
                nameIndex = ++starMatchEnd;
            } else {
                return false;
            }
        }
        while (globIndex < glob.length() && glob.charAt(globIndex) == '*') {
            globIndex++;
        }
        return globIndex == glob.length();
    }

    /** Returns false only if no name matches both globs. */
    static boolean mayOverlap(String first, String second) {
        if (isLiteral(first) || isLiteral(second)) {
            return matchesGlob(first, second) || matchesGlob(second, first);
        }
        return matchUntilStar(first, second)
                && matchUntilStar(new StringBuilder(first).reverse(), new StringBuilder(second).reverse());
    }

    private static boolean isLiteral(String glob) {
        return glob.indexOf('*') < 0 && glob.indexOf('?') < 0;
    }

    private static boolean matchUntilStar(CharSequence first, CharSequence second) {
        for (int index = 0; index < Math.min(first.length(), second.length()); index++) {
            char left = first.charAt(index);
            char right = second.charAt(index);
            if (left == '*' || right == '*') {
                return true;
            }
            if (left != right && left != '?' && right != '?') {
                return false;
            }
        }
        return true;
    }
}
