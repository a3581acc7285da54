<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- Standard output is reserved for the result of a command. -->
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- The nodes of a warm-up's private cluster would be mistaken for real ones. -->
  <turboFilter class="ch.qos.logback.classic.turbo.MDCFilter">
    <MDCKey>privateCluster</MDCKey>
    <value>true</value>
    <onMatch>DENY</onMatch>
  </turboFilter>
  <logger name="io.netty" level="WARN"/>
  <root level="${sealstore.logLevel:-ERROR}">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
