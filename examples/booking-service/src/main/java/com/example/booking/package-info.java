/** An example application on the Sealstore client. */
@NullMarked
package com.example.booking;

import org.jspecify.annotations.NullMarked;
