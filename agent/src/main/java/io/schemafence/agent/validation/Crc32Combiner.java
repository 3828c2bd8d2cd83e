package io.schemafence.agent.validation;

/** Derives the CRC-32 of a concatenation from those of its parts, so that parts can be read in any order, once. */
public final class Crc32Combiner {
    /** Polynomials are bit-reversed: the highest bit is the coefficient of x^0. */
    private static final int GENERATOR = 0xedb88320;

    private static final int X_TO_THE_8 = Integer.MIN_VALUE >>> 8;

    private Crc32Combiner() {}

    public static int combineChecksums(int firstCrc, int secondCrc, long secondLength) {
        int shifted = firstCrc;
        int power = X_TO_THE_8;
        for (long exponent = secondLength; exponent != 0 && shifted != 0; exponent >>>= 1) {
            if ((exponent & 1) != 0) {
                shifted = multiplyPolynomials(shifted, power);
            }
            power = multiplyPolynomials(power, power);
        }
        return shifted ^ secondCrc;
    }

    /** Horner's method, from the highest coefficient of {@code left}, modulo the generator. */
    private static int multiplyPolynomials(int left, int right) {
        int product = 0;
        for (int bit = 0; bit < Integer.SIZE; bit++) {
            product = (product >>> 1) ^ (-(product & 1) & GENERATOR) ^ (-((left >>> bit) & 1) & right);
        }
        return product;
    }
}
