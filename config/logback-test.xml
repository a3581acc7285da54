<?xml version="1.0" encoding="UTF-8"?>
<!-- Logging for the tests of every module. Pass -Dlog.level=DEBUG to mvn for more output. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <root level="${log.level:-ERROR}">
    <appender-ref ref="console"/>
  </root>
</configuration>
